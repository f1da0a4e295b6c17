#pragma once

#include <filesystem>

#include "spool/folder.h"

namespace hitless::host {

inline std::filesystem::path SpoolPath(const std::filesystem::path& state_dir) { return state_dir / "spool"; }

// The spools' folder on a real disk. It is made when it is first written to.
class DiskFolder final : public spool::Folder {
 public:
  explicit DiskFolder(std::filesystem::path path) : path_(std::move(path)) {}

  std::optional<std::vector<std::string>> List() override;
  std::optional<Bytes> Read(const std::string& name, uint64_t offset, size_t size) override;
  Error Append(const std::string& name, uint64_t offset, ByteView bytes) override;
  Error Rename(const std::string& from, const std::string& to) override;
  Error Remove(const std::string& name) override;
  std::optional<uint64_t> Room() override;
  uint64_t RoomOfWal() override;

 private:
  std::filesystem::path path_;
};

}  // namespace hitless::host
