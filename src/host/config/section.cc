#include "host/config/section.h"

#include "host/config/config.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <numeric>

namespace hitless::host {
namespace {

constexpr size_t kMaxProblemsShown = 20;
constexpr size_t kMaxNameSize = 64;
constexpr std::string_view kNameRule = "a name of 1 to 64 letters, digits, '-' and '_'";

size_t LineOf(const toml::node& node) { return std::max<size_t>(1, node.source().begin.line); }

std::string Suggestion(std::string_view unknown, const std::vector<std::string_view>& known) {
  const auto nearest = std::min_element(known.begin(), known.end(), [&](std::string_view a, std::string_view b) {
    return EditDistance(unknown, a) < EditDistance(unknown, b);
  });
  if (nearest != known.end() && EditDistance(unknown, *nearest) <= std::min<size_t>(3, unknown.size() / 2)) {
    return fmt::format("did you mean `{}`?", *nearest);
  }
  return fmt::format("use one of: {}", fmt::join(known, ", "));
}

}  // namespace

size_t EditDistance(std::string_view a, std::string_view b) {
  std::vector<size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : a) {
    size_t diagonal = row[0]++;
    for (size_t i = 1; i < row.size(); ++i) {
      const size_t replaced = diagonal + (letter != b[i - 1]);
      diagonal = std::exchange(row[i], std::min({replaced, row[i] + 1, row[i - 1] + 1}));
    }
  }
  return row.back();
}

bool IsName(std::string_view text) {
  return !text.empty() && text.size() <= kMaxNameSize &&
         std::all_of(text.begin(), text.end(), [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_'; });
}

absl::Status Problems::status() const {
  if (problems_.empty()) return absl::OkStatus();
  auto sorted = problems_;
  std::stable_sort(sorted.begin(), sorted.end(), [](const auto& a, const auto& b) { return a.first < b.first; });
  std::vector<std::string> lines;
  for (size_t i = 0; i < std::min(sorted.size(), kMaxProblemsShown); ++i) {
    lines.push_back(fmt::format("{}:{}: {}", file_.string(), sorted[i].first, sorted[i].second));
  }
  if (sorted.size() > lines.size()) lines.push_back(fmt::format("and {} more", sorted.size() - lines.size()));
  return absl::InvalidArgumentError(fmt::to_string(fmt::join(lines, "\n")));
}

Section::~Section() {
  for (const auto& [key, node] : table_) {
    if (std::find(known_keys_.begin(), known_keys_.end(), key.str()) != known_keys_.end()) continue;
    problems_.Add(LineOf(node),
                  fmt::format("{} has no key `{}`; {}", title_, key.str(), Suggestion(key.str(), known_keys_)));
  }
}

void Section::Require(std::string_view key, std::string_view example) {
  if (!Has(key)) problems_.Add(LineOf(table_), fmt::format("{} needs a line such as `{} = {}`", title_, key, example));
}

void Section::Reject(std::string_view key, std::string_view mend) {
  problems_.Add(LineOf(Has(key) ? *table_.get(key) : table_), fmt::format("`{}` {}", key, mend));
}

bool Section::Read(std::string_view key, Duration& value, Duration min, Duration max) {
  const toml::node* node = Find(key);
  if (!node) return false;
  const std::chrono::duration<double, std::milli> given(node->value_or(-1.0));
  if (!Check(given.count() >= Milliseconds(min) && given.count() <= Milliseconds(max), key, *node,
             fmt::format("a number of milliseconds from {} to {}", Milliseconds(min), Milliseconds(max)))) {
    return false;
  }
  value = std::chrono::round<Duration>(given);
  return true;
}

bool Section::ReadName(std::string_view key, std::string& name) {
  return Read(key, name) && Check(IsName(name), key, *table_.get(key), kNameRule);
}

bool Section::ReadKey(std::string_view key, Key& value, std::string& secret) {
  const toml::node* node = Find(key);
  return node && Convert(key, *node, value, &secret);
}

std::set<std::string> Section::NamesIn(std::string_view key) const {
  std::set<std::string> names;
  if (const toml::table* const tables = table_[key].as_table()) {
    for (const auto& [name, element] : *tables) names.emplace(name.str());
  }
  return names;
}

void Section::Table(std::string_view key, const std::function<void(Section&)>& read) {
  const toml::node* node = Find(key);
  const std::string title = fmt::format("[{}]", key);
  if (node && !Check(node->is_table(), key, *node, "a table, written " + title)) return;
  const toml::table empty;
  Section section(node ? *node->as_table() : empty, title, problems_);
  read(section);
}

void Section::Each(std::string_view key, const std::function<void(Section&)>& read) {
  const toml::node* node = Find(key);
  if (!node || (node->is_array() && node->as_array()->empty())) return;
  const std::string outer = title_.starts_with('[') ? title_.substr(1, title_.size() - 2) + "." : "";
  const std::string title = fmt::format("[[{}{}]]", outer, key);
  if (!Check(node->is_array_of_tables(), key, *node, "a list of tables, each written " + title)) return;
  for (const toml::node& element : *node->as_array()) {
    Section section(*element.as_table(), title, problems_);
    read(section);
  }
}

void Section::EachNamed(std::string_view key, const std::function<void(std::string_view, Section&)>& read) {
  const toml::node* node = Find(key);
  const std::string shape = fmt::format("tables, each written [{}.NAME] with {}", key, kNameRule);
  if (!node || !Check(node->is_table(), key, *node, shape)) return;
  for (const auto& [name, element] : *node->as_table()) {
    if (!Check(element.is_table() && IsName(name.str()), key, element, shape)) continue;
    Section section(*element.as_table(), fmt::format("[{}.{}]", key, name.str()), problems_);
    read(name.str(), section);
  }
}

const toml::node* Section::Find(std::string_view key) {
  known_keys_.push_back(key);
  return table_.get(key);
}

std::optional<int64_t> Section::Integer(std::string_view key, int64_t min, int64_t max) {
  const toml::node* node = Find(key);
  if (!node) return std::nullopt;
  const std::optional<int64_t> number = node->value_exact<int64_t>();
  if (number && *number >= min && *number <= max) return number;
  Reject(key, fmt::format("must be a whole number from {} to {}", min, max));
  return std::nullopt;
}

std::optional<size_t> Section::Choice(std::string_view key, std::initializer_list<std::string_view> words) {
  const toml::node* node = Find(key);
  if (!node) return std::nullopt;
  const auto* word = std::find(words.begin(), words.end(), node->value_or(std::string_view()));
  if (word != words.end()) return word - words.begin();
  Reject(key, fmt::format("must be \"{}\"", fmt::join(words, "\" or \"")));
  return std::nullopt;
}

bool Section::Check(bool good, std::string_view key, const toml::node& node, std::string_view expected) {
  if (!good) problems_.Add(LineOf(node), fmt::format("`{}` must be {}", key, expected));
  return good;
}

bool Section::Convert(std::string_view key, const toml::node& node, bool& flag) {
  flag = node.value_exact<bool>().value_or(flag);
  return Check(node.is_boolean(), key, node, "true or false");
}

bool Section::Convert(std::string_view key, const toml::node& node, std::string& text) {
  text = node.value_or(text);
  return Check(node.is_string() && !text.empty(), key, node, "some text in quotes");
}

bool Section::Convert(std::string_view key, const toml::node& node, std::filesystem::path& path) {
  std::string text;
  if (!Convert(key, node, text)) return false;
  path = problems_.file().parent_path() / text;  // An absolute path stays as it is.
  return true;
}

bool Section::Convert(std::string_view key, const toml::node& node, Key& value, std::string* secret) {
  std::filesystem::path file;
  if (!Convert(key, node, file)) return false;
  const absl::StatusOr<Key> read = Key::Read(file, secret);
  if (read.ok()) {
    value = *read;
  } else {
    problems_.Add(LineOf(node), std::string(read.status().message()));
  }
  return read.ok();
}

bool Section::Convert(std::string_view key, const toml::node& node, IpAddress& address) {
  const std::optional<IpAddress> parsed = IpAddress::Parse(node.value_or(std::string_view()));
  address = parsed.value_or(address);
  return Check(parsed.has_value(), key, node, R"(an address such as "192.0.2.1" or "2001:db8::1")");
}

bool Section::Convert(std::string_view key, const toml::node& node, IpNetwork& network) {
  const std::optional<IpNetwork> parsed = IpNetwork::Parse(node.value_or(std::string_view()));
  network = parsed.value_or(network);
  return Check(parsed.has_value(), key, node, R"(an address with its prefix length, such as "192.0.2.1/24")");
}

}  // namespace hitless::host
