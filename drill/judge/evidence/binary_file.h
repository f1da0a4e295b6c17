#pragma once

#include <filesystem>
#include <fstream>
#include <stdexcept>
#include <vector>

namespace hitless::judge {

// Reads a file of fixed-size items from start to end, in constant memory. A torn last item is left out: its writer was
// killed before it acted on it.
template <typename Item>
class BinaryFile {
 public:
  explicit BinaryFile(const std::filesystem::path& path) : path_(path), file_(path, std::ios::binary) {
    if (!file_) throw std::runtime_error("cannot open " + path.string());
  }

  // The item is valid until the next call. Returns null at the end.
  const Item* Next() {
    if (next_ == count_) {
      file_.read(reinterpret_cast<char*>(buffer_.data()), kItemsPerRead * sizeof(Item));
      if (file_.bad()) throw std::runtime_error("cannot read " + path_.string());
      count_ = static_cast<size_t>(file_.gcount()) / sizeof(Item);
      next_ = 0;
      if (count_ == 0) return nullptr;
    }
    return &buffer_[next_++];
  }

 private:
  static constexpr size_t kItemsPerRead = 4096;

  std::filesystem::path path_;
  std::ifstream file_;
  std::vector<Item> buffer_ = std::vector<Item>(kItemsPerRead);
  size_t count_ = 0;
  size_t next_ = 0;
};

}  // namespace hitless::judge
