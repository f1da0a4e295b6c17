#include "schedule.h"

#include "require.h"

namespace hitless::peer {

void Schedule::Append(const std::string& path) {
  if (!files_.emplace_back(path, std::ios::binary)) Require(-1, path);
  if (!next_) Advance();
}

void Schedule::Advance() {
  for (next_.reset(); !files_.empty(); files_.pop_front()) {
    if (Entry entry; files_.front().read(reinterpret_cast<char*>(&entry), sizeof entry)) {
      next_ = entry;
      return;
    }
    if (files_.front().gcount() != 0) Fail("a schedule ends in the middle of an entry");
  }
}

}  // namespace hitless::peer
