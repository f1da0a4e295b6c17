#pragma once

#include <fmt/format.h>
#include <toml++/toml.h>

#include <concepts>
#include <filesystem>
#include <functional>
#include <set>

#include "base/address.h"
#include "base/time.h"
#include "host/key.h"

namespace hitless::host {

size_t EditDistance(std::string_view a, std::string_view b);  // for "did you mean"

// Everything that is wrong with one file, so that the operator can mend it all at once.
class Problems {
 public:
  explicit Problems(std::filesystem::path file) : file_(std::move(file)) {}

  void Add(size_t line, std::string text) { problems_.emplace_back(line, std::move(text)); }
  absl::Status status() const;
  const std::filesystem::path& file() const { return file_; }

 private:
  std::filesystem::path file_;
  std::vector<std::pair<size_t, std::string>> problems_;
};

// One TOML table. A Read leaves its target alone, and returns false, unless the key is there with a good value.
// Any key that nobody has asked for by the end of the section's life is a problem.
class Section {
 public:
  Section(const toml::table& table, std::string title, Problems& problems)
      : table_(table), title_(std::move(title)), problems_(problems) {}
  Section(const Section&) = delete;
  ~Section();

  bool Has(std::string_view key) const { return table_.contains(key); }
  std::set<std::string> NamesIn(std::string_view key) const;  // of each [key.name]
  void Require(std::string_view key, std::string_view example);
  void Reject(std::string_view key, std::string_view mend);  // at the key's line, or else at the section's

  // A string, flag, path, key file, address or network.
  template <typename T>
  bool Read(std::string_view key, T& value) {
    const toml::node* node = Find(key);
    return node && Convert(key, *node, value);
  }
  // A list of those. A lone value counts as a list of one.
  template <typename T>
  bool Read(std::string_view key, std::vector<T>& values) {
    const toml::node* node = Find(key);
    if (!node) return false;
    std::vector<T> read(node->is_array() ? node->as_array()->size() : 1);
    for (size_t i = 0; i < read.size(); ++i) {
      if (!Convert(key, node->is_array() ? (*node->as_array())[i] : *node, read[i])) return false;
    }
    values = std::move(read);
    return true;
  }
  template <std::integral T>
  bool Read(std::string_view key, T& value, int64_t min, int64_t max) {
    const std::optional<int64_t> number = Integer(key, min, max);
    if (number) value = static_cast<T>(*number);
    return number.has_value();
  }
  bool Read(std::string_view key, Duration& value, Duration min, Duration max);  // given in milliseconds
  bool ReadPort(std::string_view key, uint16_t& port) { return Read(key, port, 1, 65535); }
  bool ReadKey(std::string_view key, Key& value, std::string& secret);
  // A list of those who alone may do something. Without the key anyone may, so an empty list would be a trap.
  template <typename T>
  void ReadRestriction(std::string_view key, std::vector<T>& values, std::string_view without) {
    if (Read(key, values) && values.empty()) {
      Reject(key, fmt::format("is empty; list someone, or leave the line out to {}", without));
    }
  }
  bool ReadName(std::string_view key, std::string& name);
  // `words` are in the order of the enumerators.
  template <typename Enum>
  void ReadChoice(std::string_view key, Enum& value, std::initializer_list<std::string_view> words) {
    if (const std::optional<size_t> index = Choice(key, words)) value = static_cast<Enum>(*index);
  }

  void Table(std::string_view key, const std::function<void(Section&)>& read);  // [key], or an empty one
  void Each(std::string_view key, const std::function<void(Section&)>& read);   // [[key]]
  // [key.name], in the order of the names.
  void EachNamed(std::string_view key, const std::function<void(std::string_view name, Section&)>& read);

 private:
  const toml::node* Find(std::string_view key);
  std::optional<int64_t> Integer(std::string_view key, int64_t min, int64_t max);
  std::optional<size_t> Choice(std::string_view key, std::initializer_list<std::string_view> words);
  bool Check(bool good, std::string_view key, const toml::node& node, std::string_view expected);

  bool Convert(std::string_view key, const toml::node& node, bool& flag);
  bool Convert(std::string_view key, const toml::node& node, std::string& text);
  bool Convert(std::string_view key, const toml::node& node, std::filesystem::path& path);
  bool Convert(std::string_view key, const toml::node& node, Key& value, std::string* secret = nullptr);
  bool Convert(std::string_view key, const toml::node& node, IpAddress& address);
  bool Convert(std::string_view key, const toml::node& node, IpNetwork& network);

  const toml::table& table_;
  std::string title_;
  Problems& problems_;
  std::vector<std::string_view> known_keys_;  // literals
};

}  // namespace hitless::host
