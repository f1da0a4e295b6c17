#pragma once

#include <string>

#include "judge/verdict/verdict.h"

namespace hitless::judge {

// drill/judge/README.md lists the keys.
std::string JsonReport(const Verdict& verdict);

// One page that needs no other file: the JSON report, the series over time, and the script that draws them.
std::string HtmlReport(const Verdict& verdict);

// A few lines for a terminal.
std::string Summary(const Verdict& verdict);

}  // namespace hitless::judge
