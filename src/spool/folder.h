#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace hitless::spool {

// The folder that holds a machine's spools: a real one, or the simulator's. Every call may block, and a change that has
// returned without an error survives a loss of power.
class Folder {
 public:
  using Error = std::optional<std::string>;

  virtual ~Folder() = default;
  virtual std::optional<std::vector<std::string>> List() = 0;
  // Less than `size` at the end of the file, or if there is no file. Nothing after an error, which may pass.
  virtual std::optional<Bytes> Read(const std::string& name, uint64_t offset, size_t size) = 0;
  // Fails unless the file ends at `offset`. Only at offset zero is it created, so a file that has gone stays gone.
  virtual Error Append(const std::string& name, uint64_t offset, ByteView bytes) = 0;
  virtual Error Rename(const std::string& from, const std::string& to) = 0;
  virtual Error Remove(const std::string& name) = 0;  // one that is not there is no error
  virtual std::optional<uint64_t> Room() = 0;         // the bytes that are free on its disk, if that is known
  virtual uint64_t RoomOfWal() { return 0; }          // that it has taken already, used or not
};

}  // namespace hitless::spool
