#pragma once

#include <set>

#include "spool/folder.h"

namespace hitless::spool {

// Notes whether a read has failed. What then looks like damage may be only a lack of descriptors, or a disk's bad
// moment.
class WatchedFolder final : public Folder {
 public:
  explicit WatchedFolder(Folder& folder) : folder_(folder) {}

  bool failed() const { return !failed_.empty(); }
  bool FailedOn(const std::string& name) const { return failed_.contains(name); }

  std::optional<Bytes> Read(const std::string& name, uint64_t offset, size_t size) override {
    std::optional<Bytes> bytes = folder_.Read(name, offset, size);
    if (!bytes) failed_.insert(name);
    return bytes;
  }
  std::optional<std::vector<std::string>> List() override { return folder_.List(); }
  Error Append(const std::string& name, uint64_t offset, ByteView bytes) override {
    return folder_.Append(name, offset, bytes);
  }
  Error Rename(const std::string& from, const std::string& to) override { return folder_.Rename(from, to); }
  Error Remove(const std::string& name) override { return folder_.Remove(name); }
  std::optional<uint64_t> Room() override { return folder_.Room(); }

 private:
  Folder& folder_;
  std::set<std::string> failed_;
};

}  // namespace hitless::spool
