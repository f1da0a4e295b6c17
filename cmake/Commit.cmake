# Writes commit.cc into the current folder, unless it is right already. A tree without .git has its commit in
# cmake/commit.txt, if `git archive` or packaging/build.sh made it.
file(STRINGS ${SOURCE}/cmake/commit.txt commit REGEX "^[0-9a-f]+(-dirty)?$")
if(EXISTS ${SOURCE}/.git)
  execute_process(COMMAND git describe --always --dirty --abbrev=8 --exclude=* WORKING_DIRECTORY ${SOURCE}
                  OUTPUT_VARIABLE commit OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
endif()
file(CONFIGURE OUTPUT commit.cc CONTENT [[
#include "host/version.h"

std::string_view hitless::host::Commit() { return "@commit@"; }
]] @ONLY)
