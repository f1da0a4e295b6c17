#pragma once

#include <filesystem>

// Version 1.0.0 kept no pair::Revealed. Outside its disk it left only its socket, which the kernel dated when the
// process began. That is the evidence on which an upgrade resumes its WAL: see journal/resumption.md.
namespace hitless::host {

// Whether the last gateway that listened at `socket` was of version 1.0.0 and began in this boot, and the WAL in
// `state_dir` was last written after that. Ask before anything changes either.
bool HasVersionOneJustWritten(const std::filesystem::path& state_dir, const std::filesystem::path& socket);

// Clears the date of our own socket, so that no successor takes this process for one of version 1.0.0.
void MarkAsOfThisVersion(const std::filesystem::path& socket);

}  // namespace hitless::host
