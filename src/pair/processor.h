#pragma once

#include "flow/samples.h"

namespace hitless::pair {

using flow::Processor;

}  // namespace hitless::pair
