#pragma once

namespace hitless::exec {

// What the whole program is doing at one moment. A thread is *at work* from when it is given a message until it comes
// back to wait for the next.
enum class Activity {
  kAtRest,      // Every thread of every process sleeps, and none is at work.
  kSomeAtWork,  // All sleep, and some of them are at work.
  kAllAtWork,   // All sleep and are at work, so nobody could take more input.
  kRunning,     // Or stopped, or waiting for a core or a disk.
  kDying,       // A process that may hold a message is on its way out, and has not said so.
};

// How the decisions see the program.
class Observer {
 public:
  virtual ~Observer() = default;

  virtual Activity Look() = 0;  // It costs some microseconds for each thread.
  virtual bool HasThreadAtWork() = 0;
  virtual bool HasJustRun() = 0;  // since this was last asked. It is cheap, and may miss that.
};

}  // namespace hitless::exec
