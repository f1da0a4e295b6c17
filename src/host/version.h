#pragma once

#include <string>

namespace hitless::host {

// Such as "3.0.0+1a2b3c4d": the release, and the commit if that is known.
std::string Version();

// Empty in any program but `hitless`, and in one that was built from a tree of unknown origin.
std::string_view Commit();

}  // namespace hitless::host
