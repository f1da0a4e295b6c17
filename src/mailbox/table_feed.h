#pragma once

#include "mailbox/service.h"

namespace hitless::mailbox {

// Tells one attached instance of its application's table. A new owner is given its part before it is welcomed. A worker
// is then told what the others write there. The library keeps the version reached, so a takeover loses nothing.
class TableFeed {
 public:
  enum class Standing : uint8_t {
    kCurrent,
    kBehind,
    kOutOfCredit,
    kOutOfReach,  // It has missed a deletion that is forgotten, and must be given its part anew.
  };

  TableFeed(const Store& store, std::string application, const frame::Attach& attach, Share share);

  // Returns whether the instance now has all of its part, as that stands.
  bool Load(ByteBuffer& out) { return LoadAs<frame::TableEntries>(out); }
  bool LoadAhead(ByteBuffer& out) { return LoadAs<frame::TableAhead>(out); }  // before the share is its own
  bool is_behind() { return !told_ || reached_ < FindTable()->version(); }    // of a table that exists
  Share share() const { return share_; }
  // `last_request` is the worker's last that has been carried out.
  Standing Tell(ByteBuffer& out, int64_t& credit, RequestNumber last_request);

 private:
  template <typename Piece>
  bool LoadAs(ByteBuffer& out);
  const Table* FindTable();

  const Store* store_;
  std::string application_;
  Share share_;
  uint32_t term_;
  bool wants_deletions_;          // even those from before its load
  const Table* table_ = nullptr;  // once it exists
  uint64_t began_at_ = 0;         // the table's version when the load began
  uint64_t reached_;
  bool was_ahead_ = false;        // the last piece
  bool was_partial_ = false;      // likewise
  std::optional<uint64_t> told_;  // the version in the last frame
};

}  // namespace hitless::mailbox
