#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>

#include "fence/open_work.h"
#include "own_call.h"

namespace hitless::exec {

// What the program has written to its standard error, which is also the sidecar's. Each write is passed on, in order,
// once the work before it is safe. If that work is undone, each of its lines is marked.
//
// A thread of its own does the writing, since a slow reader must not hold up the sidecar's signs of life.
class HeldOutput {
 public:
  static constexpr std::string_view kUndone = "hitless exec: undone: ";
  static constexpr std::string_view kInDoubt = "hitless exec: in doubt: ";

  // Writes what a sidecar that was killed had not passed on. That work may or may not have been committed.
  static void Salvage(const FenceCommons& commons);

  explicit HeldOutput(FenceCommons& commons) : commons_(commons) {}
  ~HeldOutput() { Finish(); }

  // In bytes. There is none once a write has failed, so that the program meets such a failure itself.
  size_t room() const;
  void Hold(std::string text, uint64_t mark);
  void Release(const OpenWork& work);
  // Takes the rest for undone, and returns when all has been written.
  void Finish();

 private:
  struct Piece {
    std::string text;
    uint64_t mark = 0;
    bool undone = false;
  };

  void PassOldest(bool undone);
  void WriteAll();

  FenceCommons& commons_;
  std::deque<Piece> held_;

  std::mutex mutex_;  // for the next two
  std::deque<Piece> released_;
  bool finishing_ = false;
  std::condition_variable changed_;

  std::thread writer_;           // started by the first release
  bool in_marked_line_ = false;  // the writer's
  std::atomic<bool> has_failed_ = false;
};

}  // namespace hitless::exec
