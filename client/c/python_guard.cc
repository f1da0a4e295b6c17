// What the Python package cannot do for itself. Python hides an exception that is in flight from every finalizer but
// the destructor of a capsule, which has to be native.

// Of Python's stable interface. They are weak, because only a Python process has them or calls this.
extern "C" {
struct PyObject;
[[gnu::weak]] PyObject* PyCapsule_New(void* pointer, const char* name, void (*destructor)(PyObject*));
[[gnu::weak]] void* PyCapsule_GetPointer(PyObject* capsule, const char* name);
[[gnu::weak]] PyObject* PyErr_Occurred();
[[gnu::weak]] int PySet_Clear(PyObject* set);
[[gnu::weak]] void Py_IncRef(PyObject* object);
[[gnu::weak]] void Py_DecRef(PyObject* object);
}

// Returns an object that empties `set` if an exception destroys it. The caller holds the interpreter's lock.
extern "C" [[gnu::visibility("default")]] PyObject* hitless_python_guard(PyObject* set) {
  PyObject* const guard = PyCapsule_New(set, nullptr, [](PyObject* capsule) {
    auto* const held = static_cast<PyObject*>(PyCapsule_GetPointer(capsule, nullptr));
    if (PyErr_Occurred()) PySet_Clear(held);
    Py_DecRef(held);
  });
  if (guard) Py_IncRef(set);
  return guard;
}
