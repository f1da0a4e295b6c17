#pragma once

#include <functional>
#include <map>

#include "spool/folder.h"

namespace hitless::sim {

// The spools' part of a machine's disk. A call is synced when it returns, and a process dies only between two.
class SpoolFolder final : public spool::Folder {
 public:
  std::optional<std::vector<std::string>> List() override {
    if (unlistable) return std::nullopt;
    std::vector<std::string> names;
    for (const auto& [name, bytes] : files) names.push_back(name);
    return names;
  }
  std::optional<Bytes> Read(const std::string& name, uint64_t offset, size_t size) override {
    if (unreadable) return std::nullopt;
    const auto found = files.find(name);
    if (found == files.end()) return Bytes();
    if (unreadable_byte >= offset && unreadable_byte < offset + size) return std::nullopt;
    const ByteView rest = ByteView(found->second).subspan(std::min<size_t>(offset, found->second.size()));
    return Bytes(rest.begin(), rest.begin() + std::min(size, rest.size()));
  }
  Error Append(const std::string& name, uint64_t offset, ByteView bytes) override {
    if ((files.contains(name) ? files.at(name).size() : 0) != offset) return "something else has changed " + name;
    hitless::Append(files[name], full ? bytes.first(bytes.size() / 2) : bytes);
    return full ? Error("No space left on device") : Error();
  }
  Error Rename(const std::string& from, const std::string& to) override {
    files[to] = std::move(files.extract(from).mapped());
    return {};
  }
  Error Remove(const std::string& name) override {
    if (unremovable) return "Read-only file system";
    if (before_removal && files.contains(name)) before_removal(name);
    files.erase(name);
    return {};
  }
  std::optional<uint64_t> Room() override {
    if (!capacity) return std::nullopt;
    uint64_t used = 0;
    for (const auto& [name, bytes] : files) used += bytes.size();
    return *capacity - std::min(*capacity, used);
  }
  uint64_t RoomOfWal() override { return room_of_wal; }

  std::map<std::string, Bytes> files;
  uint64_t room_of_wal = 0;
  std::optional<uint64_t> capacity;  // It is only reported.
  std::function<void(const std::string&)> before_removal;
  bool full = false;
  bool unreadable = false;
  std::optional<uint64_t> unreadable_byte;  // of every file
  bool unlistable = false;
  bool unremovable = false;
};

}  // namespace hitless::sim
