// hitless-judge: decides whether a run kept the promises. See drill/judge/README.md.
#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>

#include "judge/report/report.h"

namespace {

void WriteFile(const std::string& path, const std::string& text) {
  if (std::ofstream file(path); !(file << text).flush()) throw std::runtime_error("cannot write " + path);
}

}  // namespace

int main(int argc, char** argv) {
  using namespace hitless::judge;
  constexpr int kCannotJudge = static_cast<int>(Verdict::Outcome::kInconclusive);
  std::string folder;
  std::string json;
  std::string html;
  CLI::App app("Judges a drill's run. Exits 0 if its expectations hold, 1 if not, and 2 if it cannot be judged.");
  app.add_option("RUN", folder, "The folder with manifest.json")->required();
  app.add_option("--json", json, "Write the report to this file");
  app.add_option("--html", html, "Write the report, with plots, to this page");
  try {
    app.parse(argc, argv);
    const Run run = ReadRun(folder);
    const Verdict verdict(run);
    if (!json.empty()) WriteFile(json, JsonReport(verdict));
    if (!html.empty()) WriteFile(html, HtmlReport(verdict));
    std::cout << Summary(verdict);
    return static_cast<int>(verdict.outcome);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kCannotJudge;
  } catch (const std::exception& error) {
    std::cerr << "hitless-judge: " << error.what() << '\n';
    return kCannotJudge;
  }
}
