#pragma once

#include <map>

#include "mailbox/table.h"

namespace hitless::spool {

// The deletions of entries that a partial copy has heard of. Its spool's table is read behind an earlier copy's, which
// may still have those entries.
class Deletions {
 public:
  void Note(const mailbox::TableChanged& fact);
  // Those whose keys have not been put into `table` again. Each piece is packed, and makes one block.
  std::vector<Bytes> Lasting(const std::string& application, const mailbox::Table& table) const;

 private:
  std::map<std::string, std::vector<Bytes>> by_application_;
  size_t bytes_ = 0;
};

}  // namespace hitless::spool
