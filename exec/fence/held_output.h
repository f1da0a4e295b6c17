#pragma once

#include <sys/eventfd.h>

#include <deque>
#include <string>

#include "fence/open_work.h"
#include "own_call.h"
#include "sidecar/system.h"

namespace hitless::exec {

// What the program has written to its standard error, which is also the sidecar's. Each write is passed on, in order,
// once the work before it is safe. If that work is undone, each of its lines is marked.
//
// The output may be data, so a program waits for a slow reader as it would by itself. Only the journal is sure to be a
// log. No program waits for that, and what it has no room for is dropped.
class HeldOutput {
 public:
  static constexpr std::string_view kUndone = "hitless exec: undone: ";
  static constexpr std::string_view kInDoubt = "hitless exec: in doubt: ";

  // Writes what a sidecar that was killed had not passed on. That work may or may not have been committed.
  static void Salvage(FenceCommons& commons);

  explicit HeldOutput(FenceCommons& commons);
  ~HeldOutput();  // It flushes standard error.

  // The longest write that it takes now: none once one has failed, so that the program meets such a failure itself.
  size_t room() const;
  void Hold(std::string text, uint64_t mark);
  void HoldPosted(OpenWork& work);
  void Release(const OpenWork& work);
  // While it is awaited, the bell is rung whenever a write has been passed on.
  void SetAwaited(bool is_awaited) { is_awaited_ = is_awaited; }
  int bell() const { return bell_.get(); }
  // Takes the rest for undone, and passes it on.
  void Finish();

 private:
  struct Piece {
    std::string text;
    uint64_t mark = 0;
  };

  void PassOldest(bool undone);
  void EndMarkedLine();

  FenceCommons& commons_;
  std::deque<Piece> held_;
  size_t dropped_ = 0;  // bytes
  bool in_marked_line_ = false;
  std::atomic<bool> has_failed_ = false;
  std::atomic<bool> is_awaited_ = false;
  Descriptor bell_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};  // Only its edges count.
};

}  // namespace hitless::exec
