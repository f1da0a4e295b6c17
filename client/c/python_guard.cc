// What the Python package cannot do for itself. Python hides an exception that is in flight from every finalizer but
// the destructor of a capsule, which has to be native. There, too, no signal's handler can run and be ignored.

#include <sys/types.h>

#include <cstdint>
#include <cstring>

// Of Python's stable interface. They are weak, because only a Python process has them or calls this.
extern "C" {
struct PyObject;
[[gnu::weak]] PyObject* PyCapsule_New(void* pointer, const char* name, void (*destructor)(PyObject*));
[[gnu::weak]] void* PyCapsule_GetPointer(PyObject* capsule, const char* name);
[[gnu::weak]] char* PyByteArray_AsString(PyObject* bytes);
[[gnu::weak]] ssize_t PyByteArray_Size(PyObject* bytes);
[[gnu::weak]] PyObject* PyErr_Occurred();
[[gnu::weak]] PyObject* PyEval_GetFrame();
[[gnu::weak]] PyObject* PyFrame_GetCode(PyObject* frame);
[[gnu::weak]] PyObject* PyObject_GetAttrString(PyObject* object, const char* name);
[[gnu::weak]] long PyLong_AsLong(PyObject* number);
[[gnu::weak]] void PyErr_Clear();
[[gnu::weak]] void Py_IncRef(PyObject* object);
[[gnu::weak]] void Py_DecRef(PyObject* object);
}

namespace {

enum Fate : char { kIntact, kUnwound, kFreedWithATraceback };  // as in handover.py

// An exception's traceback keeps the variables of the frames that it has left, and refers to the frame that caught it
// until they have been freed. As a rule only the interpreter refers to the running frame.
Fate PresentFate() {
  if (PyErr_Occurred()) return kUnwound;
  const auto* const references = reinterpret_cast<const ssize_t*>(PyEval_GetFrame());  // an object's first member
  return references && *references > 1 ? kFreedWithATraceback : kIntact;
}

// Where the running frame is, as in handover.py.
struct Place {
  uint64_t code;
  int64_t instruction;
};

Place PresentPlace() {
  PyObject* const frame = PyEval_GetFrame();
  PyObject* const instruction = PyObject_GetAttrString(frame, "f_lasti");
  if (!instruction) {
    PyErr_Clear();
    return {};
  }
  PyObject* const code = PyFrame_GetCode(frame);
  const Place place{reinterpret_cast<uintptr_t>(code), PyLong_AsLong(instruction)};
  Py_DecRef(code);
  Py_DecRef(instruction);
  return place;
}

void Record(PyObject* fate) {
  const Fate present = PresentFate();
  const Place place = present == kFreedWithATraceback ? PresentPlace() : Place{};
  const auto size = static_cast<size_t>(PyByteArray_Size(fate));
  if (size > 0) *PyByteArray_AsString(fate) = present;
  if (size > sizeof place) std::memcpy(PyByteArray_AsString(fate) + 1, &place, sizeof place);
}

}  // namespace

// Returns an object that writes how it was destroyed into that bytearray, unless that is empty by then. The caller
// holds the interpreter's lock.
extern "C" [[gnu::visibility("default")]] PyObject* hitless_python_guard(PyObject* fate) {
  PyObject* const guard = PyCapsule_New(fate, nullptr, [](PyObject* capsule) {
    auto* const held = static_cast<PyObject*>(PyCapsule_GetPointer(capsule, nullptr));
    Record(held);
    Py_DecRef(held);
  });
  if (guard) Py_IncRef(fate);
  return guard;
}
