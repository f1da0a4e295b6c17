#pragma once

#include "flow/pace.h"

namespace hitless::node {

using flow::TurnShares;

}  // namespace hitless::node
