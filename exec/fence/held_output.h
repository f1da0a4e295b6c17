#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>

#include "fence/open_work.h"
#include "own_call.h"

namespace hitless::exec {

// What the program has written to its standard output and error, which are also the sidecar's. Each write is passed on,
// in order, once the work before it is safe. If that work is undone, each of its lines is marked.
//
// A thread of its own does the writing, since a slow reader must not hold up the sidecar's signs of life.
class HeldOutput {
 public:
  static constexpr std::string_view kUndone = "hitless exec: undone: ";

  explicit HeldOutput(FenceCommons& commons) : commons_(commons) {}
  ~HeldOutput() { Finish(); }

  size_t room() const;  // in bytes
  void Hold(int stream, std::string text, uint64_t mark);
  void Release(const OpenWork& work);
  // Takes the rest for undone, and returns when all has been written.
  void Finish();

 private:
  struct Piece {
    int stream = 0;
    std::string text;
    uint64_t mark = 0;
    bool undone = false;
  };

  void PassOldest(bool undone);
  void WriteAll();
  std::string Marked(const Piece& piece);

  FenceCommons& commons_;
  std::deque<Piece> held_;

  std::mutex mutex_;  // for the next two
  std::deque<Piece> released_;
  bool finishing_ = false;
  std::condition_variable changed_;

  std::thread writer_;                    // started by the first release
  std::array<bool, 3> in_marked_line_{};  // by stream; the writer's
};

}  // namespace hitless::exec
