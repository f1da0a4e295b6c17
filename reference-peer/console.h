#pragma once

#include <string>
#include <vector>

namespace hitless::peer {

// Lines of text in and out, and the signals that mean "quit".
class Console {
 public:
  // Reads standard input if the path is empty. Make it before any thread, which inherits its mask of signals.
  explicit Console(const std::string& fifo_path);

  int input() const { return input_; }
  int signals() const { return signals_; }

  // Call it when the input is readable. The end of the input reads as "quit".
  std::vector<std::string> ReadLines();
  static void Print(const std::string& line);

 private:
  int input_;
  int signals_;
  std::string unfinished_;
};

}  // namespace hitless::peer
