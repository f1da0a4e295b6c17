#pragma once

#include <optional>
#include <string>

#include "transport/quality.h"

namespace hitless::node {

// The share of its capacity that the log does not use, once that capacity has been measured.
std::optional<double> SpareShare(const transport::Quality& link);

// What an operator should mend before it costs the pair its standby, if anything.
std::optional<std::string> WarnOfLink(const transport::Quality& link, bool was_the_limit_lately);

}  // namespace hitless::node
