#pragma once

#include "flow/pace.h"
#include "flow/samples.h"

namespace hitless::node {

using flow::HostLoad;
using flow::Pace;
using flow::TurnShares;

}  // namespace hitless::node
