#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <vector>

#include "channel.h"

namespace hitless::exec {

// Tells which reads may lack their answer, in a program that owes some.
//
// Any write may be the late answer to a message that was put by, so each read since the program last owed nothing is
// *open*. Only two things close one sooner:
//
// - A write carries its content, as an STP's does.
// - Nothing is put by: each answer that is owed is that of a read *in hand*. Its thread has neither written nor come
//   back for more, and every write since has been in its own thread's Turn.
class Pairing {
 public:
  using Ordinal = uint64_t;
  struct Read {
    uint64_t serial = 0;
    uint64_t content = 0;  // a checksum of what a relay leaves unchanged; zero if that is not known
  };
  struct Tally {
    uint64_t writes = 0;  // since the last Close
    uint64_t owed = 0;
    uint64_t put_by_through = 0;  // of Commons, taken after those writes
  };

  void OnRead(const Read& read) { new_reads_.push_back(read); }
  void OnWritten(const Turn& turn, uint64_t content);
  void Close(const Tally& tally);  // It has been told of each read that came before those writes.
  void Forget(Ordinal first, Ordinal last);

  bool HasOpen(Ordinal first, Ordinal last) const;
  // An open read that no write has followed in its turn, if the missing answers are enough for all such reads.
  bool HasSuspect(Ordinal first, Ordinal last) const;
  bool IsInTurnSince(Ordinal read) const { return read >= in_turn_since_; }
  // The last Close has relied on each of several threads to answer its own read, and not another's.
  bool has_trusted_threads() const { return has_trusted_threads_; }

 private:
  using Open = absl::btree_map<Ordinal, Read>;

  void OpenNewReads(uint64_t put_by_through);
  void CloseCarried();
  void CloseAllButThoseInHand();
  Open::iterator Erase(Open::iterator read);

  Ordinal closed_through_ = 0;
  Ordinal in_turn_since_ = 1;
  // Since the last Close:
  std::vector<Read> new_reads_;
  std::vector<uint64_t> ended_turns_;  // serials
  std::vector<uint64_t> carried_;      // contents

  Open open_;
  absl::btree_set<std::pair<uint64_t, Ordinal>> by_content_;
  absl::flat_hash_set<uint64_t> unfollowed_;  // serials of open reads
  absl::btree_set<uint64_t> in_hand_;         // serials
  uint64_t owed_ = 0;
  bool have_turns_overlapped_ = false;
  bool has_trusted_threads_ = false;
};

}  // namespace hitless::exec
