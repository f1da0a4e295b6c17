#pragma once

#include <atomic>
#include <functional>
#include <span>
#include <thread>

#include "host/system/channel.h"

namespace hitless::host {

// A thread that is handed all the items that gathered while it was busy. It finishes them before it is destroyed.
template <typename T>
class Worker {
 public:
  using Handler = std::function<void(std::span<T>)>;

  Worker(const char* name, Handler handle) : handle_(std::move(handle)), thread_([this] { Run(); }) {
    pthread_setname_np(thread_.native_handle(), name);
  }
  ~Worker() {
    stopping_ = true;
    channel_.Ring();
    thread_.join();
  }

  void Push(T item) {
    ++unfinished_;
    channel_.Push(std::move(item));
  }
  size_t unfinished() const { return unfinished_; }
  pthread_t thread() { return thread_.native_handle(); }

 private:
  void Run() {
    std::vector<T> items;
    while (!stopping_ || unfinished_ > 0) {
      channel_.Take(items);
      if (items.empty()) continue;
      handle_(items);
      unfinished_ -= items.size();
      items.clear();
    }
  }

  Handler handle_;
  Channel<T> channel_;
  std::atomic<size_t> unfinished_ = 0;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace hitless::host
