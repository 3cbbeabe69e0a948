// A table with a filter and sortable columns. Rows are reused, so that focus, text selection and
// scroll position survive a refresh. The rows are one tab stop, and the arrow keys move within it.

import { createElement, getElement, setText, updateChildren } from "./dom.js";
import { compareText } from "./format.js";

function compareValues(left, right) {
  return typeof left === "string" ? compareText(left, right) : (left > right) - (left < right);
}

function padWords(text) {
  return ` ${text.replace(/[^\p{L}\p{N}]+/gu, " ")} `;
}

// A term that equals some value matches only whole words, so that "node-7" excludes "node-70", and
// "night" includes "night-2". Any other term may occur anywhere. In a field other than the name that
// "field:" chooses, the former must be the whole value, and the latter must start a word.
function createTermPredicate(term, allFields) {
  const [, prefix, suffix] = term.match(/^(\w+):(.*)$/) ?? [];
  const key = Object.hasOwn(allFields[0] ?? {}, prefix) ? prefix : null;
  const text = key ? suffix : term;
  const listValues = (fields) => (key ? [fields[key]] : Object.values(fields));
  let isMatch = (value) => value.includes(text);
  if (text && allFields.some((fields) => listValues(fields).includes(text))) {
    isMatch = key && key !== "name" ? (value) => value === text
      : (value) => value.includes(text) && padWords(value).includes(padWords(text));
  } else if (key && key !== "name") {
    isMatch = (value) => ` ${value}`.includes(` ${text}`);
  }
  return (fields) => listValues(fields).some(isMatch);
}

function filterItems(items, filter, getSearchFields) {
  if (!filter) return items;
  const allFields = items.map((item) => Object.fromEntries(
    Object.entries(getSearchFields(item)).map(([key, value]) => [key, value.toLowerCase()])));
  const predicates = filter.split(/\s+/).map((term) => createTermPredicate(term, allFields));
  return items.filter((_, index) => predicates.every((predicate) => predicate(allFields[index])));
}

export class Table {
  #options;
  #body;
  #items = [];
  #selectedKey = null;
  #rows = new Map(); // {element, contentKey} by key.
  #sortColumn = null;
  #sortSign = 1;

  // Fills the elements `${idPrefix}-header`, `-rows` and `-count`, and reads `-filter`. A column is
  // {label, className, title, getSortValue(item), createContent(item)}, with getClockText(item) if
  // its content depends on the present time. `selectItem` is optional.
  constructor({ idPrefix, columns, getKey, getSearchFields, selectItem }) {
    this.#options = { idPrefix, columns, getKey, getSearchFields, selectItem };
    this.#body = getElement(`${idPrefix}-rows`);
    getElement(`${idPrefix}-header`).append(...columns.map((column) => this.#createHeader(column)));
    getElement(`${idPrefix}-filter`).addEventListener("input", () => this.#render());
  }

  // `items` are in the default order.
  update(items, selectedKey = null) {
    this.#items = items;
    this.#selectedKey = selectedKey;
    this.#render();
  }

  setFilter(text) {
    getElement(`${this.#options.idPrefix}-filter`).value = text;
    this.#render();
  }

  // Successive clicks give the ascending, descending and default order.
  #createHeader(column) {
    const button = createElement("button", { title: column.title ?? "" }, column.label);
    const header = createElement("th", { class: column.className, scope: "col" }, button);
    button.addEventListener("click", () => {
      const isSorted = this.#sortColumn === column;
      this.#sortColumn = isSorted && this.#sortSign < 0 ? null : column;
      this.#sortSign = isSorted ? -1 : 1;
      for (const other of header.parentElement.children) other.ariaSort = null;
      if (this.#sortColumn) header.ariaSort = isSorted ? "descending" : "ascending";
      this.#render();
    });
    return header;
  }

  #render() {
    const { idPrefix, getKey, getSearchFields } = this.#options;
    const filter = getElement(`${idPrefix}-filter`).value.trim().toLowerCase();
    const getSortValue = this.#sortColumn?.getSortValue ?? (() => 0);
    const items = filterItems(this.#items, filter, getSearchFields).toSorted((left, right) =>
      this.#sortSign * compareValues(getSortValue(left), getSortValue(right)));
    this.#rows = new Map(items.map((item) => [getKey(item), this.#updateRow(item)]));
    this.#showRows([...this.#rows.values()].map((row) => row.element));
    setText(`${idPrefix}-count`, `${items.length}${filter ? ` of ${this.#items.length}` : ""}`);
  }

  #showRows(elements) {
    const focusedElement = document.activeElement;
    const oldElements = [...this.#body.children];
    if (oldElements.length !== elements.length ||
        elements.some((element, index) => element !== oldElements[index])) {
      this.#body.replaceChildren(...elements);
      if (this.#body.contains(focusedElement)) focusedElement.focus({ preventScroll: true });
    }
    const tabStop = elements.find((element) => element === focusedElement) ??
      this.#rows.get(this.#selectedKey)?.element ?? elements[0];
    for (const element of elements) element.tabIndex = element === tabStop ? 0 : -1;
  }

  #updateRow(item) {
    const key = this.#options.getKey(item);
    const row = this.#rows.get(key) ?? { element: this.#createRow(key) };
    // A time is shown with its date from the next day on.
    const clockTexts = this.#options.columns.map((column) => column.getClockText?.(item));
    const contentKey = JSON.stringify([item, new Date().getDate(), clockTexts]);
    if (row.contentKey !== contentKey) {
      updateChildren(row.element, this.#options.columns.map(({ className, createContent }) =>
        createElement("td", { class: className }, ...[createContent(item)].flat())));
    }
    row.contentKey = contentKey;
    row.element.ariaCurrent = key === this.#selectedKey;
    return row;
  }

  #createRow(key) {
    const element = createElement("tr", { "data-key": key });
    element.addEventListener("click", () => this.#options.selectItem?.(key));
    element.addEventListener("keydown", (event) => {
      if (event.key === "Enter") this.#options.selectItem?.(key);
      const sibling =
        { ArrowUp: element.previousSibling, ArrowDown: element.nextSibling }[event.key];
      if (!sibling) return;
      event.preventDefault();
      [element.tabIndex, sibling.tabIndex] = [-1, 0];
      sibling.focus();
    });
    return element;
  }
}
