#pragma once

#include <filesystem>
#include <fstream>

#include "base/assert.h"

namespace hitless::host {

// A temporary folder that goes with its test.
class ScratchFolder {
 public:
  ScratchFolder() {
    std::string name = std::filesystem::temp_directory_path() / "hitless-XXXXXX";
    HITLESS_ASSERT(mkdtemp(name.data()));
    path_ = name;
  }
  ~ScratchFolder() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path Write(std::string_view name, std::string_view content) const {
    std::ofstream(path_ / name) << content;
    return path_ / name;
  }

 private:
  std::filesystem::path path_;
};

}  // namespace hitless::host
