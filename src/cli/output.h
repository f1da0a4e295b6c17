#pragma once

#include <nlohmann/json.hpp>

#include "base/time.h"

namespace hitless::cli {

using Json = nlohmann::ordered_json;

void PrintJson(const Json& json);
void PrintJsonLine(const Json& json);

// The first row is the heading. Each column is as wide as its widest cell.
using Table = std::vector<std::vector<std::string>>;
void PrintTable(const Table& table);

// The operator's next step removes what was exported. Only a file can be synced, so what goes through a pipe is theirs
// to save. The path of the standard output is "-". Returns whether all was written.
bool SaveExport(FILE* file, const std::string& path);

std::string Text(const Json& value);  // a string without its quotes; "-" for null
std::string SizeText(uint64_t bytes);
std::string TimeText(Duration duration);

}  // namespace hitless::cli
